<?xml version="1.0" encoding="utf-8"?>
<manifest xmlns:android="http://schemas.android.com/apk/res/android" package="example.larchmere.chat">
    <uses-sdk android:minSdkVersion="24" android:targetSdkVersion="35" />
    <application android:name=".ChatApp" android:label="Chat">
        <activity android:name=".ChatActivity" android:exported="true">
            <intent-filter>
                <action android:name="android.intent.action.MAIN" />
                <category android:name="android.intent.category.LAUNCHER" />
            </intent-filter>
        </activity>
    </application>
</manifest>
