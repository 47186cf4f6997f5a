// swift-tools-version:6.0
import PackageDescription

// On a Mac, "make xcframework" builds the Go client for Apple's systems. On Linux, "make c-library" builds it.
#if os(macOS)
  let goClient = Target.binaryTarget(name: "CBlindlot", path: "CBlindlot.xcframework")
  let systemLibraries: [LinkerSetting] = [.linkedFramework("CoreFoundation"), .linkedFramework("Security"), .linkedLibrary("resolv")]
#else
  let goClient = Target.systemLibrary(name: "CBlindlot")
  let systemLibraries: [LinkerSetting] = [.linkedLibrary("blindlot"), .linkedLibrary("resolv")]
#endif

let package = Package(
  name: "Blindlot",
  platforms: [.iOS(.v16), .macOS(.v13)],
  products: [.library(name: "Blindlot", targets: ["Blindlot"])],
  targets: [goClient, .target(name: "Blindlot", dependencies: ["CBlindlot"], linkerSettings: systemLibraries)]
)
