import CBlindlot
import Foundation

/// Holds a device's state: a few named records of some kilobytes. Keep them private and out of backups.
///
/// The client calls these on its own threads, where they may block.
public protocol Storage: Sendable {
  /// Waits until no other user of this storage, in any process, holds the lock.
  func lock() throws
  /// Releases the lock. It may be called on another thread than `lock` was, so use a semaphore or a file's lock.
  func unlock() throws
  /// Returns a record, or nil if there is none.
  func load(_ name: String) throws -> Data?
  /// Replaces a record atomically and durably.
  func save(_ name: String, data: Data) throws
}

/// Answers the C library's requests from the app's storage and account.
final class Host: Sendable {
  let account: Client.Account?
  private let storage: (any Storage)?
  private let accountCalls = Locked<Set<Task<Void, Never>>>([])

  init(storage: (any Storage)?, account: Client.Account?) {
    self.storage = storage
    self.account = account
  }

  func cancelAccountCalls() {
    for task in accountCalls.withLock({ $0 }) {
      task.cancel()
    }
  }

  fileprivate func answer(_ request: blindlot_request, name: String, input: Data) throws -> Data? {
    switch request {
    case BLINDLOT_LOCK: try storage?.lock()
    case BLINDLOT_UNLOCK: try storage?.unlock()
    case BLINDLOT_SAVE: try storage?.save(name, data: input)
    case BLINDLOT_LOAD: return try storage?.load(name)
    case BLINDLOT_TOKEN: return try token().map { Data($0.utf8) }
    default: break
    }
    return nil
  }

  /// Blocks the library's thread until the account's task has ended.
  private func token() throws -> String? {
    let result = Locked<Result<String?, any Error>>(.success(nil))
    let ended = DispatchSemaphore(value: 0)
    let task = Task {
      do {
        let token = try await account?()
        result.withLock { $0 = .success(token) }
      } catch {
        result.withLock { $0 = .failure(error) }
      }
      ended.signal()
    }
    accountCalls.withLock { _ = $0.insert(task) }
    ended.wait()
    accountCalls.withLock { _ = $0.remove(task) }
    return try result.withLock { $0 }.get()
  }
}

/// The library's callback. Its context is a Host, which stays retained until the library is done with it.
let hostCallback: blindlot_callback = { context, request, name, input, inputSize, output, outputSize in
  guard let context, let name, let output, let outputSize else { return 1 }
  let host = Unmanaged<Host>.fromOpaque(context)
  if request == BLINDLOT_DONE {
    host.release()
    return 0
  }
  func give(_ data: Data) {
    guard !data.isEmpty, let copy = malloc(data.count) else { return }
    data.copyBytes(to: copy.assumingMemoryBound(to: UInt8.self), count: data.count)
    (output.pointee, outputSize.pointee) = (copy, data.count)
  }
  do {
    let bytes = input.map { Data(bytes: $0, count: inputSize) } ?? Data()
    let answer = try host.takeUnretainedValue().answer(request, name: String(cString: name), input: bytes) ?? Data()
    give(answer)
    // A record that could not be copied must not pass for one that is missing.
    return outputSize.pointee == answer.count ? 0 : 1
  } catch {
    give(Data(String(describing: error).utf8))
    return 1
  }
}
