<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0" xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
    xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 https://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>

  <parent>
    <groupId>io.ecstream</groupId>
    <artifactId>ecstream-parent</artifactId>
    <version>0.5.0</version>
  </parent>

  <artifactId>ecstream-verify</artifactId>
  <description>Workloads, invariants and result checks for the simulation, bench and chaos</description>

  <dependencies>
    <dependency>
      <groupId>io.ecstream</groupId>
      <artifactId>ecstream-core</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>io.ecstream</groupId>
      <artifactId>ecstream-protocol</artifactId>
      <version>${project.version}</version>
    </dependency>
  </dependencies>
</project>
