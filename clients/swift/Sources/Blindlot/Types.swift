import Foundation

/// One turn of a chat. Each photo is the bytes of its file, and loses its metadata before it leaves.
public struct Message: Codable, Hashable, Sendable {
  public enum Role: String, Codable, Sendable {
    case system, user, assistant, tool
  }

  public var role: Role
  public var text: String
  public var photos: [Data] = []
  /// The calls that the model made in an assistant's turn.
  public var toolCalls: [ToolCall] = []
  /// The ID of the call that a tool's turn answers.
  public var toolCallID = ""

  public static func system(_ text: String) -> Message { Message(role: .system, text: text) }

  public static func user(_ text: String, photos: [Data] = []) -> Message { Message(role: .user, text: text, photos: photos) }

  public static func assistant(_ text: String, toolCalls: [ToolCall] = []) -> Message {
    Message(role: .assistant, text: text, toolCalls: toolCalls)
  }

  public static func tool(_ call: ToolCall, result: String) -> Message { Message(role: .tool, text: result, toolCallID: call.id) }
}

/// A function that the model may ask the app to call.
public struct Tool: Codable, Hashable, Sendable {
  public var name: String
  public var description: String
  /// A JSON schema.
  public var parameters: String

  public init(name: String, description: String, parameters: String) {
    self.name = name
    self.description = description
    self.parameters = parameters
  }
}

/// The model's request that the app call a ``Tool``.
public struct ToolCall: Codable, Hashable, Sendable {
  public let id: String
  public let name: String
  /// JSON that fits the tool's parameters.
  public let arguments: String
}

/// What shapes a chat's answer, besides its messages.
public struct ChatOptions: Sendable {
  /// The model to ask, or nil for the fleet's default.
  public var model: String?
  /// An answer that reaches this many tokens ends in the error `truncated`.
  public var maxTokens: Int?
  public var tools: [Tool]
  /// Lets the answer outlive the call and the app, so cancelling does not stop it. The same request under the same name reads
  /// the same answer from its start, until ten minutes after its end, and is otherwise asked again. The name stays on the device.
  public var answerName: String

  public init(model: String? = nil, maxTokens: Int? = nil, tools: [Tool] = [], answerName: String = "") {
    self.answerName = answerName
    self.model = model
    self.maxTokens = maxTokens
    self.tools = tools
  }
}

/// What this device checked before it sealed a question: all that a "verified" badge may claim.
public struct Verification: Codable, Hashable, Sendable {
  /// The machine that alone could open the question.
  public let seat: UInt32
  /// How many machines this device drew it from.
  public let liveSeats: Int
  /// The name of the machine's pool, which is empty if the fleet names none.
  public let pool: String
  /// "sev-snp" or "tdx" if this device verified the report of the machine's chip, and otherwise empty.
  public let hardware: String
  /// The digest of that machine's software and configuration, in hex.
  public let measurement: String
  /// The size of the witnessed checkpoint of the public log that lists the measurement.
  public let logSize: Int64
  /// That checkpoint's root hash.
  public let logRoot: String
  public let sealedAt: Date
  /// JSON with which `blindlot verify` repeats the checks. It holds nothing of the question or the answer.
  public let receipt: String
  /// There was no room to wait for a sleeping app or to keep a named answer, so the answer is lost after 8 s without a reader.
  public let lingerRefused: Bool
  /// Where the call spent its time until the answer began, and its node's release, in the form of the header Server-Timing.
  public let timing: String
}

/// A whole answer.
public struct Answer: Decodable, Sendable {
  public let text: String
  public let verification: Verification
}

/// What an app may want to show or log about a device.
public struct Status: Decodable, Sendable {
  /// Questions that can be asked without reaching an issuer.
  public let tokens: Int
  /// The account's questions for a day. It is nil until an issuer has said.
  public let dailyQuota: Int?
  /// Questions left today, as of this device's last refill. It is nil until an issuer has said.
  public let questionsLeft: Int?
  /// Moves to another seat that the budget would pay for.
  public let redraws: Int
  /// So many questions failed that new ones are being spaced.
  public let steeringSuspected: Bool
  /// Proof that the log contradicted itself, for `blindlot monitor`. It is nil unless that has happened.
  public let evidence: Data?
}
