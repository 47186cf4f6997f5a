import CBlindlot
import Foundation

/// The text of an answer that has begun, piece by piece. Read it once, with `for try await`.
///
/// The answer is whole only if the loop ends without throwing. A cut answer throws, and so does a cancelled task,
/// where `AsyncThrowingStream` would end quietly. Leaving the loop early, or dropping the reply, frees the node.
public final class Reply: AsyncSequence, Sendable {
  public typealias Element = String

  /// What this device checked before it sealed the question.
  public let verification: Verification

  /// The calls that the model made. There are none until the answer is whole, so that no app acts on one that was cut.
  public var toolCalls: [ToolCall] { calls.withLock { $0 } }

  private let call: Call
  private let calls = Locked<[ToolCall]>([])
  private let hasReader = Locked(false)

  init(_ call: Call, _ question: Question) async throws {
    struct Begun: Decodable {
      let verification: Verification
    }
    let begun: Begun = try await call.step { blindlot_send($0, try json(question)) }
    self.verification = begun.verification
    self.call = call
  }

  /// Ends the answer from outside the task that reads it, which then gets `CancellationError`.
  public func cancel() {
    call.cancel()
  }

  public func makeAsyncIterator() -> Iterator {
    Iterator(self)
  }

  public final class Iterator: AsyncIteratorProtocol {
    private let reply: Reply?  // nil for a second reader

    fileprivate init(_ reply: Reply) {
      let isSecond = reply.hasReader.withLock { hasReader in
        defer { hasReader = true }
        return hasReader
      }
      self.reply = isSecond ? nil : reply
    }

    deinit {
      reply?.cancel()
    }

    public func next() async throws -> String? {
      struct Piece: Decodable {
        let text: String?
        let toolCalls: [ToolCall]?
      }
      // A second reader would miss the answer's start, and could take the rest for the whole.
      guard let reply else { throw BlindlotError(code: .rejected, message: "rejected: a reply can be read only once") }
      let piece: Piece = try await reply.call.step { blindlot_read($0) }
      if let made = piece.toolCalls {
        reply.calls.withLock { $0 = made }
      }
      return piece.text
    }
  }
}
