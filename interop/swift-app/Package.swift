// swift-tools-version:6.0
import PackageDescription

// This takes the library as an app does. swift_test.go builds it, and runs it against a fleet.
let blindlot = Target.Dependency.product(name: "Blindlot", package: "Blindlot")
let package = Package(
  name: "Interop",
  platforms: [.macOS(.v13)],
  dependencies: [.package(name: "Blindlot", path: "../../clients/swift")],
  targets: [
    .executableTarget(name: "Chat", dependencies: [blindlot]),
    .executableTarget(name: "Driver", dependencies: [blindlot]),
    .testTarget(name: "BlindlotTests", dependencies: [blindlot]),
  ]
)
