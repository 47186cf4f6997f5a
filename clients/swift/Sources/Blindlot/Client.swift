import CBlindlot
import Foundation

/// Asks private questions for one device. Make one for the app, and use it from any task: no call blocks its thread.
///
/// A failed call throws ``BlindlotError``. Cancelling a task ends its call with `CancellationError`, and frees the node.
/// A `timeout` bounds a whole call. Without one, the client tries for 30 s to get an answer started.
public final class Client: Sendable {
  /// Gives the user's JWT, or nil if the user is signed out. An error from it counts as an outage.
  public typealias Account = @Sendable () async throws -> String?

  /// Whether one party holds all of this fleet's keys. A release build should check that it is false.
  public let isDevelopment: Bool

  let handle: blindlot_handle
  private let host: Host

  /// Opens a client for the contents of a device.json, with its state in a private folder that is not backed up.
  /// Without an account, it uses the `account_token` in the configuration.
  public convenience init(config: Data, folder: URL, account: Account? = nil) async throws {
    try await self.init(config: config, folder: folder.path, host: Host(storage: nil, account: account))
  }

  /// Opens a client whose state the app keeps, such as in the keychain.
  public convenience init(config: Data, storage: any Storage, account: Account? = nil) async throws {
    try await self.init(config: config, folder: nil, host: Host(storage: storage, account: account))
  }

  private init(config: Data, folder: String?, host: Host) async throws {
    struct Options: Encodable {
      let config: Data
      let folder: String?
      let account: Bool
    }
    struct Opened: Decodable {
      let client: blindlot_handle
      let development: Bool
    }
    let options = try json(Options(config: config, folder: folder, account: host.account != nil))
    let opened: Opened = try await blocking { blindlot_open(options, hostCallback, Unmanaged.passRetained(host).toOpaque()) }
    self.handle = opened.client
    self.isDevelopment = opened.development
    self.host = host
  }

  deinit {
    // Closing can wait for a refill, which the last owner's thread must not.
    DispatchQueue.global().async { [handle, host] in
      free(blindlot_close(handle))
      blindlot_release(handle)
      host.cancelAccountCalls()
    }
  }

  /// Gets ready for a question, and returns at once. Call it when the chat screen opens, and while the user types.
  public func prepare() {
    free(blindlot_prepare(handle, nil))
  }

  /// Prepares a chat with a photo, which goes up while the user types. No node can open it unless the question is asked.
  public func prepare(_ chatName: String, draft: [Message], options: ChatOptions = ChatOptions()) async throws {
    let question = Question(chat: chatName, messages: draft, options: options)
    let _: Nothing = try await blocking { blindlot_prepare(self.handle, try json(question)) }
  }

  /// Asks the last of the messages, and returns once the answer begins.
  ///
  /// The name is the app's own for the chat, such as its ID in the database. Keep it for every turn and retry: they then go
  /// to one node whatever their words. A new name is a new chat. The name stays on the device.
  public func chat(
    _ chatName: String, messages: [Message], options: ChatOptions = ChatOptions(), timeout: Duration? = nil
  ) async throws -> Reply {
    try await Reply(Call(self, timeout), Question(chat: chatName, messages: messages, options: options))
  }

  /// Asks a question that stands alone, and returns once the answer begins. See ``ChatOptions/answerName``.
  public func stream(_ question: String, answerName: String = "", timeout: Duration? = nil) async throws -> Reply {
    try await Reply(Call(self, timeout), Question(answer: answerName, text: question))
  }

  /// Returns the whole answer to a question that stands alone.
  public func ask(_ question: String, answerName: String = "", timeout: Duration? = nil) async throws -> Answer {
    let reply = try await stream(question, answerName: answerName, timeout: timeout)
    return Answer(text: try await reply.reduce(into: "") { $0 += $1 }, verification: reply.verification)
  }

  /// Sends the JSON of an OpenAI chat completion request, as for a schema. The answer's text is the response's JSON.
  public func complete(_ chatName: String, request: String, answerName: String = "", timeout: Duration? = nil) async throws -> Answer {
    try await Call(self, timeout).step { blindlot_send($0, try json(Question(chat: chatName, answer: answerName, completion: request))) }
  }

  /// Fetches tokens unless the wallet holds a whole batch. Call it from a background task, off peak.
  public func refill() async throws {
    let _: Nothing = try await Call(self, nil).step { blindlot_refill($0) }
  }

  /// Call this when the network changes and when the app wakes. Answers that are under way go on.
  public func networkChanged() {
    blindlot_network_changed(handle)
  }

  /// Reads the device's state.
  public func status() async throws -> Status {
    try await blocking { blindlot_status(self.handle) }
  }

  /// Completes any refill that is due, and closes connections. Later calls throw ``ClientClosedError``.
  public func close() async throws {
    defer { host.cancelAccountCalls() }
    let _: Nothing = try await blocking { blindlot_close(self.handle) }
  }
}
