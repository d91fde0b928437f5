<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.tallyhall</groupId>
    <artifactId>tallyhall</artifactId>
    <version>0.1.0</version>
    <relativePath>../pom.xml</relativePath>
  </parent>
  <artifactId>tallyhall-server</artifactId>
  <description>A node as a process: sockets, files, threads and HTTP</description>
  <dependencies>
    <dependency>
      <groupId>io.tallyhall</groupId>
      <artifactId>tallyhall-node</artifactId>
    </dependency>
    <dependency>
      <groupId>io.tallyhall</groupId>
      <artifactId>tallyhall-client</artifactId>
    </dependency>
  </dependencies>
</project>
