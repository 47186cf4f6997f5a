import CBlindlot
import Foundation

/// The argument of blindlot_send.
struct Question: Encodable, Sendable {
  var chat = ""
  var answer = ""
  var text: String?
  var completion: String?
  var messages: [Message]?
  var model: String?
  var maxTokens: Int?
  var tools: [Tool]?
}

extension Question {
  init(chat: String, messages: [Message], options: ChatOptions) {
    self.init(
      chat: chat, answer: options.answerName, messages: messages, model: options.model, maxTokens: options.maxTokens, tools: options.tools)
  }
}

/// The result of a function that has none.
struct Nothing: Decodable {}

/// Owns the handle of one call, and keeps its client open.
final class Call: Sendable {
  private let client: Client
  private let handle: blindlot_handle
  private let cancelled = Locked(false)

  init(_ client: Client, _ timeout: Duration?) {
    // The library takes 0 for no limit, so a timeout that has already run out becomes the shortest one.
    let milliseconds = timeout.map { Int64(min(max($0 / .milliseconds(1), 1), 1e15)) }
    self.client = client
    self.handle = blindlot_new_call(client.handle, milliseconds ?? 0)
  }

  deinit {
    blindlot_release(handle)
  }

  func cancel() {
    cancelled.withLock { $0 = true }
    blindlot_cancel(handle)
  }

  /// Runs a blocking function of the call. Cancelling the task cancels the call, which ends that function.
  func step<Value: Decodable & Sendable>(
    _ function: @escaping @Sendable (blindlot_handle) throws -> UnsafeMutablePointer<CChar>
  ) async throws -> Value {
    try await withTaskCancellationHandler {
      do {
        if cancelled.withLock({ $0 }) { throw CancellationError() }
        return try await blocking { try function(self.handle) }
      } catch {
        throw cancelled.withLock { $0 } ? CancellationError() : error
      }
    } onCancel: {
      cancel()
    }
  }
}

/// Runs a function of the C library that may block, and decodes its result.
///
/// Each gets a thread of its own. Swift's tasks share one thread for each core, and Dispatch's queues about 64,
/// so calls that waited there could hold up the app, and the account's own task that they wait for.
func blocking<Value: Decodable & Sendable>(
  _ function: @escaping @Sendable () throws -> UnsafeMutablePointer<CChar>
) async throws -> Value {
  try await withCheckedThrowingContinuation { caller in
    Thread.detachNewThread { caller.resume(with: Result { try decode(function()) }) }
  }
}

private struct Outcome: Decodable {
  struct Failure: Decodable {
    let code: String
    let message: String
    let timing: String?
  }
  let error: Failure?
}

/// Takes ownership of a result of the C library, and returns its value or throws its error.
func decode<Value: Decodable>(_ result: UnsafeMutablePointer<CChar>) throws -> Value {
  let data = Data(bytesNoCopy: result, count: strlen(result), deallocator: .free)
  let decoder = JSONDecoder()
  decoder.dateDecodingStrategy = .millisecondsSince1970
  guard let failure = try decoder.decode(Outcome.self, from: data).error else { return try decoder.decode(Value.self, from: data) }
  // A call that the app has cancelled replaces this error, so that leaves only a client that was closed.
  if failure.code == "canceled" { throw ClientClosedError() }
  throw BlindlotError(code: BlindlotError.Code(rawValue: failure.code), message: failure.message, timing: failure.timing ?? "")
}

func json(_ value: some Encodable) throws -> String {
  String(decoding: try JSONEncoder().encode(value), as: UTF8.self)
}

/// A value behind a lock. The standard library's Mutex needs iOS 18.
final class Locked<Value>: @unchecked Sendable {
  private let lock = NSLock()
  private var value: Value

  init(_ value: Value) {
    self.value = value
  }

  func withLock<Result>(_ body: (inout Value) -> Result) -> Result {
    lock.withLock { body(&value) }
  }
}
