import Blindlot
import Foundation

let config = try Data(contentsOf: URL(fileURLWithPath: "device.json"))
let client = try await Client(config: config, folder: URL(fileURLWithPath: "state"))
let chatID = UUID().uuidString
var history: [Message] = []
while let question = readLine() {
  do {
    var answer = ""
    for try await text in try await client.chat(chatID, messages: history + [.user(question)]) {
      print(text, terminator: "")
      answer += text
    }
    history += [.user(question), .assistant(answer)]
  } catch let error as BlindlotError {
    FileHandle.standardError.write(Data("\n\(error.code.rawValue): \(error.code.advice)\n".utf8))
    exit(1)
  }
}
try await client.close()
