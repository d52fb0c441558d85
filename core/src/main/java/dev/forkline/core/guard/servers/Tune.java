package dev.forkline.core.guard.servers;
final class Tune { static double get(String n, double d) { return Double.parseDouble(System.getProperty(n, "" + d)); } }
