<?xml version="1.0" encoding="UTF-8"?>
<!-- The folder that the launcher runs and that a release archive holds. -->
<assembly xmlns="http://maven.apache.org/ASSEMBLY/2.2.0">
  <id>release</id>
  <formats>
    <format>dir</format>
  </formats>
  <includeBaseDirectory>false</includeBaseDirectory>
  <files>
    <file>
      <source>${project.build.directory}/${project.build.finalName}.jar</source>
      <outputDirectory>lib</outputDirectory>
      <destName>tallyhall.jar</destName>
    </file>
    <file>
      <source>src/main/resources/io/tallyhall/cli/node.options</source>
      <outputDirectory>lib</outputDirectory>
    </file>
    <file>
      <source>src/release/find-jdk.sh</source>
      <outputDirectory>lib</outputDirectory>
    </file>
    <file>
      <source>src/release/tallyhall</source>
      <outputDirectory>bin</outputDirectory>
      <fileMode>0755</fileMode>
    </file>
  </files>
  <dependencySets>
    <dependencySet>
      <outputDirectory>lib</outputDirectory>
      <useProjectArtifact>false</useProjectArtifact>
    </dependencySet>
  </dependencySets>
</assembly>
