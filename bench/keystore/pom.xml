<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.tallyhall</groupId>
    <artifactId>tallyhall</artifactId>
    <version>0.9.0</version>
    <relativePath>../../pom.xml</relativePath>
  </parent>
  <artifactId>tallyhall-keybench</artifactId>
  <description>Measures the record store alone, with a day of keys</description>
  <dependencies>
    <dependency>
      <groupId>io.tallyhall</groupId>
      <artifactId>tallyhall-server</artifactId>
    </dependency>
    <dependency>
      <groupId>io.tallyhall</groupId>
      <artifactId>tallyhall-client</artifactId>
    </dependency>
    <dependency>
      <groupId>info.picocli</groupId>
      <artifactId>picocli</artifactId>
    </dependency>
    <dependency>
      <groupId>org.hdrhistogram</groupId>
      <artifactId>HdrHistogram</artifactId>
    </dependency>
  </dependencies>
</project>
