#!/usr/bin/env bash
# Builds the sample and the tests on the AAR, with a binding for Linux, as Gradle would for Robolectric. OUT/run CLASS then runs one test class.
# LIBRARIES holds what pom.xml lists. The sample gets DEVICE_JSON as its asset. It needs Debian's aapt and android-framework-res, and what aar.sh needs.
set -euo pipefail
libraries=$(realpath "${1:?usage: build.sh LIBRARIES DEVICE_JSON OUT}")
device=$(realpath "$2")
here=$(realpath "$(dirname "$0")")
android=$(echo "$libraries"/android-all-[0-9]*.jar)
cd "$3"

"$here/../aar.sh" linux "$android" blindlot.aar
for aar in "$PWD/blindlot.aar" "$libraries"/*.aar; do
	folder=aars/$(basename "$aar" .aar)
	mkdir -p "$folder"
	(cd "$folder" && jar --extract --file "$aar")
done

install -D "$device" assets/device.json
aapt2 compile --dir aars/blindlot/res -o resources.zip
# Debian's aapt2 cannot read the resources of Android 15, so it takes its own.
aapt2 link -I /usr/share/android-framework-res/framework-res.apk --manifest "$here/../sample/AndroidManifest.xml" -A assets -o app.apk resources.zip
mkdir -p classes/com/android/tools
cat >classes/com/android/tools/test_config.properties <<END
android_merged_manifest=$here/../sample/AndroidManifest.xml
android_resource_apk=$PWD/app.apk
END

# Robolectric loads its instrumented Android by itself.
classpath=$(printf '%s\n' "$PWD"/aars/*/classes.jar "$libraries"/*.jar | grep -v android-all-instrumented | tr '\n' :)$PWD/classes
kotlinc -Werror -jvm-target 11 -Xfriend-paths="$PWD/aars/blindlot/classes.jar" -cp "$classpath" -include-runtime -d app.jar "$here/../sample" "$here"
cat >run <<END
#!/bin/sh
exec java -Xmx2g -cp "$PWD/app.jar:$classpath" -Djava.library.path="$PWD/aars/blindlot/jni/linux" \\
	-Drobolectric.offline=true -Drobolectric.dependency.dir="$libraries" example.larchmere.chat.RunKt "example.larchmere.chat.\$1"
END
chmod +x run
