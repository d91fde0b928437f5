<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.tallyhall</groupId>
    <artifactId>tallyhall</artifactId>
    <version>0.9.0</version>
    <relativePath>../../pom.xml</relativePath>
  </parent>
  <artifactId>tallyhall-platform</artifactId>
  <description>What the logic is given instead of clocks, sockets, files and threads</description>
  <dependencies>
    <dependency>
      <groupId>io.tallyhall</groupId>
      <artifactId>tallyhall-api</artifactId>
    </dependency>
  </dependencies>
</project>
