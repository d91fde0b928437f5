<?xml version="1.0" encoding="UTF-8"?>
<!-- A user's project, which has only the release archive. -->
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <groupId>com.example</groupId>
  <artifactId>charge</artifactId>
  <version>1</version>
  <repositories>
    <repository>
      <id>tallyhall</id>
      <url>file://${packages}/maven</url>
    </repository>
  </repositories>
  <dependencies>
    <dependency>
      <groupId>io.tallyhall</groupId>
      <artifactId>tallyhall-client</artifactId>
      <version>${tallyhall.version}</version>
    </dependency>
  </dependencies>
</project>
