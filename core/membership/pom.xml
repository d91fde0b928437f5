<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.tallyhall</groupId>
    <artifactId>tallyhall</artifactId>
    <version>0.9.0</version>
    <relativePath>../../pom.xml</relativePath>
  </parent>
  <artifactId>tallyhall-membership</artifactId>
  <description>Founding, joining, and which process speaks for a node</description>
  <dependencies>
    <dependency>
      <groupId>io.tallyhall</groupId>
      <artifactId>tallyhall-directory</artifactId>
    </dependency>
    <dependency>
      <groupId>io.tallyhall</groupId>
      <artifactId>tallyhall-fakes</artifactId>
      <scope>test</scope>
    </dependency>
  </dependencies>
</project>
