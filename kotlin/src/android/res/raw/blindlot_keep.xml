<?xml version="1.0" encoding="utf-8"?>
<!-- The library finds its strings by name, so an app's shrinker would take them for unused. -->
<resources xmlns:tools="http://schemas.android.com/tools" tools:keep="@string/blindlot_*" />
