import CBlindlot
import Foundation

/// A failed call. Show the user the code's advice.
public struct BlindlotError: LocalizedError, Sendable {
  /// Why a call failed. A code never changes its meaning, and a later release may add others. The manual describes each.
  public struct Code: RawRepresentable, Hashable, Sendable {
    public let rawValue: String

    public init(rawValue: String) {
      self.rawValue = rawValue
    }

    public static let untrustedLog = Code(rawValue: "untrusted-log")
    public static let splitView = Code(rawValue: "split-view")
    public static let staleLog = Code(rawValue: "stale-log")
    public static let wrongClock = Code(rawValue: "wrong-clock")
    public static let fleetTooSmall = Code(rawValue: "fleet-too-small")
    public static let untrustedNode = Code(rawValue: "untrusted-node")
    public static let updateApp = Code(rawValue: "update-app")
    public static let offline = Code(rawValue: "offline")
    public static let unavailable = Code(rawValue: "unavailable")
    public static let busy = Code(rawValue: "busy")
    public static let steeringSuspected = Code(rawValue: "steering-suspected")
    public static let interrupted = Code(rawValue: "interrupted")
    public static let unauthorized = Code(rawValue: "unauthorized")
    public static let barred = Code(rawValue: "barred")
    public static let quotaExceeded = Code(rawValue: "quota-exceeded")
    public static let tooLarge = Code(rawValue: "too-large")
    public static let rejected = Code(rawValue: "rejected")
    public static let unknownModel = Code(rawValue: "unknown-model")
    public static let truncated = Code(rawValue: "truncated")
    public static let emptyAnswer = Code(rawValue: "empty-answer")
    public static let modelFailed = Code(rawValue: "model-failed")
    public static let storageFailed = Code(rawValue: "storage-failed")
    public static let invalidConfig = Code(rawValue: "invalid-config")

    /// Whether the client refused on grounds of trust.
    public var isRefusal: Bool { explanation?.refusal ?? false }

    /// What a patient can do about it, in English. An app translates it by the code.
    public var advice: String { explanation?.advice ?? "" }

    private var explanation: Explanation? { try? decode(blindlot_explain(rawValue)) }
  }

  public let code: Code
  /// For programmers. It holds no part of a question.
  public let message: String
  /// Is ``Verification/timing`` for a question that failed before its answer began, or empty.
  public internal(set) var timing = ""

  public var errorDescription: String? { code.advice }
}

/// The client was closed before or during the call.
public struct ClientClosedError: Error {}

private struct Explanation: Decodable {
  let advice: String
  let refusal: Bool
}
