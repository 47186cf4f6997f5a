package example.larchmere.blindlot

import kotlinx.coroutines.CompletableDeferred
import kotlinx.coroutines.Dispatchers
import kotlinx.coroutines.async
import kotlinx.coroutines.awaitAll
import kotlinx.coroutines.awaitCancellation
import kotlinx.coroutines.cancelAndJoin
import kotlinx.coroutines.coroutineScope
import kotlinx.coroutines.delay
import kotlinx.coroutines.flow.take
import kotlinx.coroutines.flow.toList
import kotlinx.coroutines.launch
import kotlinx.coroutines.runBlocking
import kotlinx.coroutines.withTimeout
import java.io.File
import java.io.IOException
import java.util.Base64
import java.util.concurrent.CountDownLatch
import kotlin.system.exitProcess
import kotlin.time.Duration.Companion.milliseconds
import kotlin.time.Duration.Companion.minutes

// interop/kotlin_test.go runs these against one node, whose model repeats each question after "Echo:".

/** Stands in for an app's screen. */
class Screen {
    var badge: Verification? = null
    val answers = mutableListOf<String>()
    var advice: Pair<String, String>? = null

    fun showBadge(verification: Verification) {
        badge = verification
    }

    fun showAnswer(text: String) {
        checkNotNull(badge) { "text came before the badge" }
        answers += text
    }

    fun replaceAnswerWithAdvice(key: String, english: String) {
        advice = key to english
    }
}

private fun same(got: Any?, want: Any?) = check(got == want) { "got $got, want $want" }

private suspend fun failure(call: suspend () -> Unit): ErrorCode? = try {
    call()
    null
} catch (e: BlindlotException) {
    e.code
}

private class Tests(val config: ByteArray, val jwt: String, val dir: File, val strings: File) {
    private suspend fun newPhone(name: String, account: suspend () -> String?) = connect(config, File(dir, name), account)

    suspend fun run() {
        val client = newPhone("main") { jwt }
        test("the manual's sample") { sample(client) }
        test("whole answers") { wholeAnswers(client) }
        test("tools, a model and a limit") { options(client) }
        test("part of an answer is an error") { parts(client) }
        test("cancelling frees the node") { cancelling(client) }
        test("timeouts") { timeouts(client) }
        test("accounts") { accounts() }
        test("advice") { advice() }
        test("closing") {
            client.close()
            check(runCatching { client.ask("late") }.exceptionOrNull() is IllegalStateException)
            same(failure { Blindlot.open("{}".encodeToByteArray(), dir) }, ErrorCode.INVALID_CONFIG)
        }
    }

    private suspend fun test(name: String, body: suspend () -> Unit) {
        withTimeout(1.minutes) { body() }
        println("ok: $name")
    }

    private suspend fun sample(client: Blindlot) {
        val history = mutableListOf<Message>()
        val screen = Screen()
        client.prepare()
        send(client, "sample", history, "Is \"größe\" 😷 safe?", screen)
        // A node joins the words of one tick, so the screen may skip any step but the last. It shows no other text, and none twice.
        val steps = listOf("Echo: ", "Echo: Is ", "Echo: Is \"größe\" ", "Echo: Is \"größe\" 😷 ", "Echo: Is \"größe\" 😷 safe? ")
        same(screen.answers, steps.filter { it in screen.answers || it == steps.last() })
        send(client, "sample", history, "And now?", screen)
        same(history.map { it.text }.drop(2), listOf("And now?", "Echo: And now? "))
        same(screen.advice, null)

        val badge = checkNotNull(screen.badge)
        check(badge.liveSeats == 1 && badge.logSize > 0 && badge.measurement in badge.receipt && badge.sealedAtMillis > 0) { badge }
        File(dir, "receipt.json").writeText(badge.receipt)

        send(client, "sample", history, "limit", screen)
        same(screen.advice, "blindlot_truncated" to ErrorCode.TRUNCATED.advice)
        same(history.size, 4)
    }

    private suspend fun wholeAnswers(client: Blindlot) = coroutineScope {
        same(List(8) { async { client.ask("number $it").text } }.awaitAll(), List(8) { "Echo: number $it " })
        same(client.stream("one 😷").toList().joinToString(""), "Echo: one 😷 ")
        check("\"Echo: hi \"" in client.complete("""{"messages": [{"role": "user", "content": "hi"}]}""").text)

        val gif = Base64.getDecoder().decode("R0lGODlhAQABAIAAAAAAAP///yH5BAEAAAAALAAAAAABAAEAAAIBRAA7")
        val draft = listOf(Message.system("Be brief."), Message.user("rash", gif))
        client.prepare(draft)
        val seen = client.chat(draft).toList().joinToString("")
        // The GIF is transparent, so the node lays it on a ground.
        check("text:rash" in seen && "data:image/png;base64,iVBOR" in seen) { seen }

        client.prepare("named", draft)
        same(client.chat("named", draft).toList().joinToString(""), seen)
        check("\"Echo: so \"" in client.complete("""{"messages": [{"role": "user", "content": "so"}]}""", chatName = "named").text)

        client.networkChanged()
        client.refill()
        val status = client.status()
        check(status.tokens > 0 && status.redraws > 0 && !status.steeringSuspected && status.evidence == null)
        check(status.questionsLeft!! in status.tokens until status.dailyQuota!!)
    }

    private suspend fun options(client: Blindlot) {
        val schema = """{"type": "object", "properties": {"drug": {"type": "string"}}}"""
        val options = ChatOptions(model = "blindlot", tools = listOf(Tool("dose", "Finds a drug's dose", schema)))
        var calls = emptyList<ToolCall>()
        suspend fun chat(options: ChatOptions, vararg messages: Message) =
            client.chat("tools", messages.toList(), options, onToolCalls = { calls = it }).toList().joinToString("")

        same(failure { chat(options, Message.user("""call {"drug":"ibu""")) }, ErrorCode.TRUNCATED)
        same(calls, emptyList<ToolCall>())
        val question = Message.user("""call {"drug":"größe"}""")
        same(chat(options, question), "")
        same(calls.map { it.name to it.arguments }, listOf("dose" to """{"drug":"größe"}"""))
        same(chat(options, question, Message.assistant("", calls), Message.tool(calls[0], "200 mg")), "Echo: 200 mg ")

        same(chat(ChatOptions(maxTokens = 2), Message.user("one two three")), "Echo: one ")
        same(failure { chat(ChatOptions(tools = listOf(Tool("bad", "", "{"))), question) }, ErrorCode.REJECTED)
    }

    private suspend fun parts(client: Blindlot) {
        val text = StringBuilder()
        same(failure { client.chat(listOf(Message.user("cut here"))).collect(text::append) }, ErrorCode.INTERRUPTED)
        check(text.startsWith("Echo: ")) { text }
        same(failure { client.ask("limit") }, ErrorCode.TRUNCATED)
        same(failure { client.complete("{") }, ErrorCode.REJECTED)
        same(failure { client.chat(emptyList()).toList() }, ErrorCode.REJECTED)
        check(failure { client.stream("endless wait", 500.milliseconds).collect {} } != null)
    }

    private suspend fun cancelling(client: Blindlot) = coroutineScope {
        suspend fun awaitOthers(count: Int) {
            while (client.ask("working").text != "$count ") delay(50)
        }
        same(client.chat(listOf(Message.user("endless chat"))).take(3).toList().size, 3)
        awaitOthers(0)
        val stuckCollector = launch { client.stream("endless stream").collect { awaitCancellation() } }
        val asker = launch { client.ask("endless ask") }
        awaitOthers(2)
        stuckCollector.cancelAndJoin()
        asker.cancelAndJoin()
        awaitOthers(0)
    }

    private suspend fun timeouts(client: Blindlot) = coroutineScope {
        // Encoding the question takes longer than this timeout.
        val large = "endless " + "x".repeat(8 shl 20)
        same(failure { client.ask(large, 0.milliseconds) }, ErrorCode.UNAVAILABLE)

        // The app's other work holds every thread of Dispatchers.IO until the call has ended.
        val ended = CountDownLatch(1)
        repeat(maxOf(64, Runtime.getRuntime().availableProcessors())) { launch(Dispatchers.IO) { ended.await() } }
        try {
            same(withTimeout(1.minutes) { failure { client.ask("endless ask", 200.milliseconds) } }, ErrorCode.UNAVAILABLE)
        } finally {
            ended.countDown()
        }
    }

    private suspend fun accounts() {
        same(failure { newPhone("signed-out") { null }.ask("q") }, ErrorCode.UNAUTHORIZED)
        val outage = failure { newPhone("outage") { throw IOException("no network") }.ask("q", 1000.milliseconds) }
        check(outage == ErrorCode.OFFLINE || outage == ErrorCode.UNAVAILABLE) { "an outage gave $outage" }

        val called = CompletableDeferred<Unit>()
        val ended = CompletableDeferred<Unit>()
        val hung = newPhone("hung") {
            called.complete(Unit)
            try {
                awaitCancellation()
            } finally {
                ended.complete(Unit)
            }
        }
        check(failure { hung.ask("q", 1000.milliseconds) } != null)
        called.await()
        hung.close()
        ended.await()
    }

    private fun advice() {
        val resources = Regex("""<string name="(\w+)">(.*)</string>""").findAll(strings.readText())
            .associate { it.groupValues[1] to it.groupValues[2].replace("\\'", "'") }
        same(resources, ErrorCode.entries.associate { it.adviceKey to it.advice })
        check(ErrorCode.SPLIT_VIEW.isRefusal && !ErrorCode.OFFLINE.isRefusal)
    }
}

/** Takes a device.json, a JWT, a scratch folder and the file of string resources. */
fun main(args: Array<String>) {
    // The event loop has one thread, as an app's has, so a call that blocked it would hang a test.
    val result = runCatching {
        runBlocking { Tests(File(args[0]).readBytes(), args[1], File(args[2]), File(args[3])).run() }
        // Any other thread that is no daemon would keep an app's JVM from ending.
        same(Thread.getAllStackTraces().keys.filterNot { it.isDaemon }, listOf(Thread.currentThread()))
    }
    result.exceptionOrNull()?.printStackTrace()
    exitProcess(if (result.isSuccess) 0 else 1)
}
