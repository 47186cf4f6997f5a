# The libraries for phones. The Makefile includes this. None of it is part of "make test", since each target needs a large toolchain.
.PHONY: c-library xcframework lint-swift swift-test aar lint-kotlin android-test

C_BUILD = CGO_ENABLED=1 go build -buildmode=c-archive -trimpath -buildvcs=false -ldflags='-buildid= -s -w'

# The client as a static C library for this machine, with its header.
c-library:
	$(C_BUILD) -o $(DIST)/c/libblindlot.a ./clients/c
	rm $(DIST)/c/libblindlot.h
	cp clients/c/blindlot.h $(DIST)/c/

# The same library for iPhones, their simulator and Macs, where the Swift package looks for it. Needs a Mac with Xcode.
xcframework:
	clients/swift/xcframework.sh $(C_BUILD)

.tools/swift/bin/swift:
	scripts/swift/install.sh .tools/swift

# These need Swift 6 on the PATH. On Debian 12, "make .tools/swift/bin/swift" installs it where they find it.
lint-swift swift-test: export PATH := $(PATH):$(CURDIR)/.tools/swift/bin

lint-swift:
	env swift format lint --strict --configuration clients/swift/.swift-format --recursive clients/swift interop/swift-app

swift-test:
	cd interop && go test -count=1 -timeout 20m -run Swift . -swift

# The Kotlin library for Android's three processors. Needs kotlinc, and the SDK in ANDROID_HOME, with a platform and the NDK.
aar:
	kotlin/aar.sh android "$(lastword $(sort $(wildcard $(ANDROID_HOME)/platforms/android-*/android.jar)))" $(DIST)/blindlot.aar

# These need a JDK and Maven. The tests also need Linux, a C compiler, kotlinc 2, and Debian's aapt and android-framework-res.
MAVEN = mvn --batch-mode --quiet
ROBOLECTRIC = $(CURDIR)/.tools/robolectric
KTLINT_VERSION = 1.8.0
KTLINT = $(CURDIR)/.tools/ktlint/ktlint-cli-$(KTLINT_VERSION)-all.jar

$(KTLINT):
	$(MAVEN) dependency:copy -Dartifact=com.pinterest.ktlint:ktlint-cli:$(KTLINT_VERSION):jar:all -DoutputDirectory=$(@D)

$(ROBOLECTRIC)/installed: kotlin/robolectric/pom.xml
	rm -rf $(@D)
	$(MAVEN) --file $< dependency:copy-dependencies -DoutputDirectory=$(@D)
	touch $@

lint-kotlin: $(KTLINT)
	cd kotlin && java -jar $(KTLINT) --relative

android-test: $(ROBOLECTRIC)/installed
	cd interop && go test -count=1 -timeout 20m -run Android . -robolectric $(ROBOLECTRIC)
