package android.content;

/** Stands in for Android's class, which gobind's Java names, on a desktop JVM. */
public class Context {}
