#!/usr/bin/env bash
# Builds the Kotlin library and its binding for a JVM on Linux, where tests can run them without Android.
# It writes OUT/blindlot.jar, OUT/libgojni.so and the coroutines' jar. It needs Go, a C compiler, a JDK and kotlinc.
set -euo pipefail
out=${1:?usage: build.sh OUT}
here=$(dirname "$0")
scratch=$(mktemp -d)
trap 'rm -rf "$scratch"' EXIT
mkdir -p "$out"

"$here/../bind.sh" linux "$scratch"
javac --release 11 -d "$scratch/stand-ins" "$here/android/content/Context.java"
jar --update --file "$scratch/classes.jar" -C "$scratch/stand-ins" .
coroutines=$("$here/../compile.sh" "$scratch/classes.jar" "$scratch/stand-ins" "$here/../src/main/kotlin")
cp "$scratch/classes.jar" "$out/blindlot.jar"
cp "$scratch/jni/linux/libgojni.so" "$coroutines" "$out/"
