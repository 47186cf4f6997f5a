package example.larchmere.chat

import example.larchmere.blindlot.Blindlot
import example.larchmere.blindlot.BlindlotException
import example.larchmere.blindlot.ChatOptions
import example.larchmere.blindlot.Message
import example.larchmere.blindlot.Verification
import kotlinx.coroutines.CancellationException
import kotlinx.coroutines.async
import kotlinx.coroutines.cancel
import kotlinx.coroutines.coroutineScope
import kotlinx.coroutines.currentCoroutineContext
import kotlinx.coroutines.flow.take
import kotlinx.coroutines.runBlocking
import org.json.JSONArray
import org.json.JSONObject
import org.junit.Test
import org.junit.runner.RunWith
import org.robolectric.RobolectricTestRunner
import java.io.File
import java.io.FileDescriptor
import java.io.FileOutputStream
import java.util.Base64

/** Makes the calls of interop/cases_test.go, on Android's main thread. */
@RunWith(RobolectricTestRunner::class)
class Driver {
    private val clients = mutableMapOf<Pair<String, String>, Blindlot>()

    @Test
    fun playEachCall() = runBlocking {
        val out = FileOutputStream(FileDescriptor.out)
        for (line in System.`in`.bufferedReader().lineSequence()) out.write(play(JSONObject(line)).toString().encodeToByteArray())
        clients.values.forEach { it.close() }
    }

    private suspend fun play(call: JSONObject): JSONObject {
        val (config, state) = call.getString("config") to call.getString("state")
        val text = StringBuilder()
        val outcome = JSONObject()
        try {
            val client = clients.getOrPut(config to state) { Blindlot.open(File(config).readBytes(), File(state)) }
            // Each call has a coroutine of its own, which an abort cancels.
            coroutineScope { async { ask(client, call, text) }.await() }?.let {
                outcome.put("whole", true).put("seat", it.seat).put("receipt", JSONObject(it.receipt)).put("timing", it.timing)
            }
        } catch (e: BlindlotException) {
            outcome.put("code", e.code.id).put("message", e.message).put("timing", e.timing)
        } catch (_: CancellationException) {
            outcome.put("code", "canceled")
        }
        return outcome.put("text", text.toString())
    }

    /** Adds the answer to [text], and returns its verification if it seemed whole. */
    private suspend fun ask(client: Blindlot, call: JSONObject, text: StringBuilder): Verification? {
        val (chat, question, image, then) = listOf("chat", "text", "image", "then").map(call::getString)
        // A Message holds a photo's bytes, so only a request in JSON can name a remote one.
        if (!call.getBoolean("stream") || image.startsWith("https:")) {
            val parts = listOf(mapOf("type" to "text", "text" to question), mapOf("type" to "image_url", "image_url" to mapOf("url" to image)))
            val message = mapOf("role" to "user", "content" to if (image.isEmpty()) question else parts)
            val request = JSONObject().put("stream", call.getBoolean("stream")).put("messages", JSONArray(listOf(message)))
            val answer = client.complete(request.toString(), chatName = chat, answerName = call.getString("answer"))
            text.append(JSONObject(answer.text).getJSONArray("choices").getJSONObject(0).getJSONObject("message").getString("content"))
            return answer.verification
        }
        val photos = if (image.isEmpty()) emptyList() else listOf(Base64.getDecoder().decode(image.substringAfter("base64,")))
        var verified: Verification? = null
        val options = ChatOptions(answerName = call.getString("answer"))
        val answer = client.chat(chat, listOf(Message(Message.Role.USER, question, photos)), options, onVerified = { verified = it })
        (if (then == "cancel") answer.take(1) else answer).collect {
            text.append(it)
            if (then == "abort") currentCoroutineContext().cancel()
        }
        return verified.takeIf { then != "cancel" }
    }
}
