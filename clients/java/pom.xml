<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <groupId>tidelock</groupId>
  <artifactId>tidelock</artifactId>
  <version>0.6.0</version>
  <description>A client for Tidelock, a replicated lease and lock service</description>

  <properties>
    <maven.compiler.source>17</maven.compiler.source>
    <maven.compiler.target>17</maven.compiler.target>
    <project.build.sourceEncoding>UTF-8</project.build.sourceEncoding>
    <!-- The tests need a cluster, so tests/clients builds and runs them. -->
    <maven.test.skip>true</maven.test.skip>
    <build.folder>${project.basedir}/target</build.folder>
  </properties>

  <build>
    <directory>${build.folder}</directory>
  </build>

  <dependencies>
    <dependency>
      <groupId>com.google.code.gson</groupId>
      <artifactId>gson</artifactId>
      <version>2.10</version>
    </dependency>
  </dependencies>
</project>
