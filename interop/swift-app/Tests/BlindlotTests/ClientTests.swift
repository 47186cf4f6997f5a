import Blindlot
import Foundation
import XCTest

/// $ECHO is the device.json of a fleet with one node, whose model repeats each question after "Echo:".
final class ClientTests: XCTestCase {
  func testWholeAnswersAndWhatWasVerified() async throws {
    let client = try await open()
    client.prepare()
    let answer = try await client.ask("größe 😷")
    XCTAssertEqual(answer.text, "Echo: größe 😷 ")
    XCTAssertEqual(answer.verification.liveSeats, 1)
    XCTAssertTrue(answer.verification.receipt.contains(answer.verification.measurement))
    XCTAssertEqual(answer.verification.sealedAt.timeIntervalSinceNow, 0, accuracy: 3600)
    XCTAssertTrue(client.isDevelopment)

    // The node refuses a zero byte, which shows that no C string has ended the question there.
    await expect(.rejected) { _ = try await text(of: client.chat("zero", messages: [.user("before\0after")])) }

    client.networkChanged()
    try await client.refill()
    let status = try await client.status()
    XCTAssertTrue((status.tokens..<status.dailyQuota!).contains(status.questionsLeft!))
    XCTAssertTrue(status.tokens > 0 && status.redraws > 0 && !status.steeringSuspected && status.evidence == nil)
  }

  func testAPreparedPhoto() async throws {
    let client = try await open()
    let gif = Data(base64Encoded: "R0lGODlhAQABAIAAAAAAAP///yH5BAEAAAAALAAAAAABAAEAAAIBRAA7")!
    let draft: [Message] = [.system("Be brief."), .user("rash", photos: [gif])]
    try await client.prepare("photo", draft: draft)
    let seen = try await text(of: client.chat("photo", messages: draft))
    // The GIF is transparent, so the node lays it on a ground.
    XCTAssertTrue(seen.contains("text:rash") && seen.contains("data:image/png;base64,iVBOR"), seen)
  }

  func testToolsAndALimit() async throws {
    let client = try await open()
    let schema = #"{"type": "object", "properties": {"drug": {"type": "string"}}}"#
    let options = ChatOptions(model: "blindlot", tools: [Tool(name: "dose", description: "Finds a drug's dose", parameters: schema)])
    await expect(.truncated) { _ = try await text(of: client.chat("tools", messages: [.user(#"call {"drug":"ibu"#)], options: options)) }

    let question = Message.user(#"call {"drug":"größe"}"#)
    let reply = try await client.chat("tools", messages: [question], options: options)
    XCTAssertEqual(reply.toolCalls, [])
    _ = try await text(of: reply)
    XCTAssertEqual(reply.toolCalls.map { [$0.name, $0.arguments] }, [["dose", #"{"drug":"größe"}"#]])
    let turns = [question, .assistant("", toolCalls: reply.toolCalls), .tool(reply.toolCalls[0], result: "200 mg")]
    let second = try await text(of: client.chat("tools", messages: turns, options: options))
    XCTAssertEqual(second, "Echo: 200 mg ")

    let short = try await text(of: client.chat("limit", messages: [.user("one two three")], options: ChatOptions(maxTokens: 2)))
    XCTAssertEqual(short, "Echo: one ")
    let bad = ChatOptions(tools: [Tool(name: "bad", description: "", parameters: "{")])
    await expect(.rejected) { _ = try await client.chat("tools", messages: [question], options: bad) }
  }

  func testPartOfAnAnswerIsAnError() async throws {
    let client = try await open()
    await expect(.truncated) { _ = try await client.ask("limit") }
    await expect(.rejected) { _ = try await client.chat("empty", messages: []) }
    await expect(.unavailable) { _ = try await client.ask(String(repeating: "endless ", count: 1 << 20), timeout: .zero) }

    let reply = try await client.stream("read twice")
    for try await _ in reply { break }
    await expect(.rejected) { _ = try await text(of: reply) }
  }

  func testEachWayOfStoppingFreesTheNode() async throws {
    let client = try await open()
    func awaitOthers(_ count: Int) async throws {
      while try await client.ask("working").text != "\(count) " { try await Task.sleep(for: .milliseconds(50)) }
    }
    let left = try await client.stream("endless, left")
    for try await _ in left { break }
    _ = try await client.stream("endless, dropped")
    try await awaitOthers(0)

    let stopped = try await client.stream("endless, stopped")
    let readers = [Task { try await text(of: stopped) }, Task { try await client.ask("endless, cancelled").text }]
    try await awaitOthers(2)
    stopped.cancel()
    readers[1].cancel()
    for reader in readers {
      let result = await reader.result
      XCTAssertThrowsError(try result.get()) { XCTAssertTrue($0 is CancellationError, "\($0)") }
    }
    try await awaitOthers(0)
    withExtendedLifetime(left) {}
  }

  /// These are more calls than Swift or Dispatch has threads, and each needs the account's task to run.
  func testManyCallsAtOnceLeaveTheAppItsThreads() async throws {
    let jwt = try accountToken()
    let client = try await open { await MainActor.run { jwt } }
    try await withThrowingTaskGroup(of: Void.self) { group in
      for i in 0..<80 {
        group.addTask {
          let answer = try await text(of: client.chat("", messages: [.user("number \(i)")], timeout: .seconds(300)))
          XCTAssertEqual(answer, "Echo: number \(i) ")
        }
      }
      try await group.waitForAll()
    }
  }

  func testTheAppsOwnStorageKeepsTheWallet() async throws {
    let storage = MemoryStorage()
    let first = try await Client(config: config(), storage: storage)
    try await first.refill()
    try await first.close()

    let signedOut = try await Client(config: config(), storage: storage) { nil }
    let answer = try await signedOut.ask("stored")
    XCTAssertEqual(answer.text, "Echo: stored ")
    try await signedOut.close()

    await expect(.storageFailed) { _ = try await Client(config: config(), storage: MemoryStorage(isFull: true)).ask("unsaved") }
  }

  func testAccounts() async throws {
    await expect(.unauthorized) { _ = try await open { nil }.ask("q") }
    await expect(.offline, .unavailable) { _ = try await open { throw CocoaError(.fileNoSuchFile) }.ask("q", timeout: .seconds(1)) }

    let (called, ended) = (expectation(description: "the account is called"), expectation(description: "its task is cancelled"))
    called.assertForOverFulfill = false
    ended.assertForOverFulfill = false
    let hung = try await open {
      called.fulfill()
      defer { ended.fulfill() }
      try await Task.sleep(for: .seconds(3600))
      return nil
    }
    hung.prepare()
    await fulfillment(of: [called], timeout: 120)
    await expect(.offline, .unavailable) { _ = try await hung.ask("q", timeout: .seconds(1)) }
    try await hung.close()
    await fulfillment(of: [ended], timeout: 120)
  }

  func testAClosedClientSaysSo() async throws {
    let client = try await open()
    try await client.close()
    let result = await Task { try await client.ask("late") }.result
    XCTAssertThrowsError(try result.get()) { XCTAssertTrue($0 is ClientClosedError, "\($0)") }
  }

  func testAdvice() {
    XCTAssertTrue(BlindlotError.Code.splitView.isRefusal && !BlindlotError.Code.offline.isRefusal)
    XCTAssertTrue(BlindlotError.Code.offline.advice.contains("internet connection"))
  }
}

private func config() throws -> Data {
  try Data(contentsOf: URL(fileURLWithPath: XCTUnwrap(ProcessInfo.processInfo.environment["ECHO"])))
}

private func accountToken() throws -> String {
  try XCTUnwrap((JSONSerialization.jsonObject(with: config()) as? [String: Any])?["account_token"] as? String)
}

private func open(account: Client.Account? = nil) async throws -> Client {
  let states = URL(fileURLWithPath: try XCTUnwrap(ProcessInfo.processInfo.environment["STATES"]))
  return try await Client(config: config(), folder: states.appendingPathComponent(UUID().uuidString), account: account)
}

private func text(of reply: Reply) async throws -> String {
  try await reply.reduce("", +)
}

private func expect(_ codes: BlindlotError.Code..., line: UInt = #line, call: () async throws -> Void) async {
  do {
    try await call()
    XCTFail("the call succeeded", line: line)
  } catch {
    XCTAssertTrue(codes.contains { $0 == (error as? BlindlotError)?.code }, "\(error)", line: line)
  }
}

/// The semaphore guards the records.
private final class MemoryStorage: Storage, @unchecked Sendable {
  private let free = DispatchSemaphore(value: 1)
  private let isFull: Bool
  private var records: [String: Data] = [:]

  init(isFull: Bool = false) { self.isFull = isFull }

  func lock() { free.wait() }
  func unlock() { free.signal() }
  func load(_ name: String) -> Data? { records[name] }

  func save(_ name: String, data: Data) throws {
    if isFull { throw CocoaError(.fileWriteOutOfSpace) }
    records[name] = data
  }
}
