// Makes the calls of cases_test.go.

import Blindlot
import Foundation

struct Call: Decodable {
  let config, state, chat, answer, text, image, then: String
  let stream: Bool

  /// The bytes of the image, unless it is a remote one, which a Message cannot hold.
  var photo: Data? { image.split(separator: "base64,").dropFirst().first.flatMap { Data(base64Encoded: String($0)) } }

  var request: Data {
    get throws {
      let parts: [Any] = [["type": "text", "text": text], ["type": "image_url", "image_url": ["url": image]]]
      let message: [String: Any] = ["role": "user", "content": image.isEmpty ? text : parts]
      return try JSONSerialization.data(withJSONObject: ["model": "any", "stream": stream, "messages": [message]])
    }
  }
}

struct Completion: Decodable {
  struct Choice: Decodable {
    struct Turn: Decodable { let content: String }
    let message: Turn
  }
  let choices: [Choice]
}

/// Adds the answer to the text, and returns its verification if it seemed whole.
@MainActor func ask(_ client: Client, _ call: Call, text: inout String) async throws -> Verification? {
  guard call.stream, call.image.isEmpty || call.photo != nil else {
    let answer = try await client.complete(call.chat, request: String(decoding: call.request, as: UTF8.self), answerName: call.answer)
    text = try JSONDecoder().decode(Completion.self, from: Data(answer.text.utf8)).choices[0].message.content
    return answer.verification
  }
  let message = Message.user(call.text, photos: call.photo.map { [$0] } ?? [])
  let reply = try await client.chat(call.chat, messages: [message], options: ChatOptions(answerName: call.answer))
  for try await piece in reply {
    text += piece
    if call.then == "cancel" { return nil }
    if call.then == "abort" { withUnsafeCurrentTask { $0?.cancel() } }
  }
  return reply.verification
}

var clients: [[String]: Client] = [:]

@MainActor func open(_ call: Call) async throws -> Client {
  if let client = clients[[call.config, call.state]] { return client }
  let client = try await Client(config: Data(contentsOf: URL(fileURLWithPath: call.config)), folder: URL(fileURLWithPath: call.state))
  clients[[call.config, call.state]] = client
  return client
}

@MainActor func play(_ call: Call) async throws -> Data {
  var text = ""
  var outcome: [String: Any] = [:]
  do {
    if let verified = try await ask(open(call), call, text: &text) {
      outcome = ["whole": true, "seat": verified.seat, "receipt": try JSONSerialization.jsonObject(with: Data(verified.receipt.utf8))]
      outcome["timing"] = verified.timing
    }
  } catch let error as BlindlotError {
    outcome = ["code": error.code.rawValue, "message": error.message, "timing": error.timing]
  } catch is CancellationError {
    outcome = ["code": "canceled"]
  }
  outcome["text"] = text
  return try JSONSerialization.data(withJSONObject: outcome)
}

while let line = readLine() {
  let call = try JSONDecoder().decode(Call.self, from: Data(line.utf8))
  // Each call has a task of its own, which an abort cancels.
  FileHandle.standardOutput.write(try await Task { try await play(call) }.value)
}
for client in clients.values {
  try await client.close()
}
