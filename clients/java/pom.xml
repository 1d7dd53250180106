<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <groupId>onetrip</groupId>
  <artifactId>onetrip-jedis</artifactId>
  <version>0.7.0</version>
  <description>Jedis for Onetrip, with every write safe to repeat</description>
  <properties>
    <maven.compiler.source>17</maven.compiler.source>
    <maven.compiler.target>17</maven.compiler.target>
    <project.build.sourceEncoding>UTF-8</project.build.sourceEncoding>
  </properties>
  <dependencies>
    <dependency>
      <groupId>redis.clients</groupId>
      <artifactId>jedis</artifactId>
      <!-- Only the version that clients/tests/run covers, since the package relies on its insides. -->
      <version>[8.0.2]</version>
    </dependency>
  </dependencies>
</project>
