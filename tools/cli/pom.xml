<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.tallyhall</groupId>
    <artifactId>tallyhall</artifactId>
    <version>0.1.0</version>
    <relativePath>../../pom.xml</relativePath>
  </parent>
  <artifactId>tallyhall-cli</artifactId>
  <description>The tallyhall command</description>
  <dependencies>
    <dependency>
      <groupId>io.tallyhall</groupId>
      <artifactId>tallyhall-server</artifactId>
    </dependency>
    <dependency>
      <groupId>io.tallyhall</groupId>
      <artifactId>tallyhall-bench</artifactId>
    </dependency>
    <dependency>
      <groupId>io.tallyhall</groupId>
      <artifactId>tallyhall-simulation</artifactId>
    </dependency>
  </dependencies>
</project>
