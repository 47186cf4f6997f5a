package example.larchmere.blindlot

import kotlinx.coroutines.Dispatchers
import kotlinx.coroutines.Job
import kotlinx.coroutines.NonCancellable
import kotlinx.coroutines.SupervisorJob
import kotlinx.coroutines.flow.Flow
import kotlinx.coroutines.flow.flow
import kotlinx.coroutines.runBlocking
import kotlinx.coroutines.suspendCancellableCoroutine
import kotlinx.coroutines.withContext
import mobile.Account
import mobile.Call
import mobile.Conversation
import mobile.Mobile
import mobile.Reply
import java.io.File
import java.util.concurrent.Executors
import kotlin.time.Duration

/**
 * Asks private questions for one device. Make one for the app, and use it from any coroutine: no call blocks its thread.
 *
 * A failed call throws [BlindlotException]. Cancelling a coroutine ends its call, and frees the node.
 * A `timeout` bounds a whole call. Without one, the client tries for 30 s to get an answer started.
 */
public class Blindlot private constructor(private val client: mobile.Client, private val lifetime: Job) {
    public companion object {
        /**
         * Returns a client for the contents of a device.json, with its state in a private folder that is not backed up.
         *
         * [account] gives the user's JWT, or null if the user is signed out. An exception from it counts as an outage.
         * Without it, the client uses the `account_token` in [config].
         */
        public suspend fun open(config: ByteArray, stateDir: File, account: (suspend () -> String?)? = null): Blindlot = withContext(Dispatchers.IO) {
            val lifetime = SupervisorJob()
            val bound = account?.let { Account { runBlocking(lifetime) { account().orEmpty() } } }
            Blindlot(typed { Mobile.newClient(config, Mobile.dirStorage(stateDir.path), bound) }, lifetime)
        }
    }

    /** Whether one party holds all of this fleet's keys. A release build should check that it is false. */
    public val isDevelopment: Boolean get() = client.development()

    /** Gets ready for a question, and returns at once. Call it when the chat screen opens, and while the user types. */
    public fun prepare(): Unit = client.prepare()

    /** Is [prepare] for a chat with a photo, which goes up while the user types. No node can open it unless the question is asked. */
    public suspend fun prepare(chatName: String, draft: List<Message>): Unit = prepare(chatName, draft, ChatOptions())

    /** Is [prepare] for the model that [options] name. Without one, a photo goes up for the model of the last request. */
    public suspend fun prepare(chatName: String, draft: List<Message>, options: ChatOptions): Unit =
        withContext(Dispatchers.Default) { client.prepareNamedChat(chatName, bind(draft, options).request()) }

    /** Is [prepare] for a chat with a photo and no name. */
    public suspend fun prepare(draft: List<Message>): Unit = prepare("", draft)

    /**
     * Asks the last of [messages], and emits the answer's text as it comes.
     *
     * [chatName] is the app's own name for the chat, such as its ID in the database. Keep it for every turn and retry: they then go
     * to one node whatever their words. A new name is a new chat. The name stays on the device.
     *
     * Each collection asks once. [onVerified] runs in the collector's context, before the first text.
     * The answer is whole only if the flow completes without an exception.
     */
    public fun chat(chatName: String, messages: List<Message>, timeout: Duration? = null, onVerified: suspend (Verification) -> Unit = {}): Flow<String> =
        chat(chatName, messages, ChatOptions(), timeout, onVerified = onVerified)

    /**
     * Is [chat] with tools, a model, a limit or a name for its answer.
     *
     * If the model calls tools, [onToolCalls] runs after the last text, and only if the answer is whole.
     * Add [Message.assistant] with those calls and a [Message.tool] for each, and chat again.
     */
    public fun chat(
        chatName: String,
        messages: List<Message>,
        options: ChatOptions,
        timeout: Duration? = null,
        onToolCalls: suspend (List<ToolCall>) -> Unit = {},
        onVerified: suspend (Verification) -> Unit = {},
    ): Flow<String> {
        val turns = messages.toList()
        val fixed = options.copy(tools = options.tools.toList())
        return textOf(timeout, onVerified, onToolCalls) {
            nameChat(chatName)
            nameAnswer(fixed.answerName)
            openChat(bind(turns, fixed))
        }
    }

    /** Is [chat] without a name. Send earlier turns with their answers, by which the client then knows the chat. */
    public fun chat(messages: List<Message>, timeout: Duration? = null, onVerified: suspend (Verification) -> Unit = {}): Flow<String> =
        chat("", messages, timeout, onVerified)

    /** Is [chat] for a question that stands alone. */
    public fun stream(question: String, timeout: Duration? = null, onVerified: suspend (Verification) -> Unit = {}): Flow<String> =
        stream(question, "", timeout, onVerified)

    /** Is [stream] with a name for its answer, as in [ChatOptions.answerName]. */
    public fun stream(question: String, answerName: String, timeout: Duration? = null, onVerified: suspend (Verification) -> Unit = {}): Flow<String> =
        textOf(timeout, onVerified) {
            nameAnswer(answerName)
            open(question.encodeToByteArray())
        }

    /** Returns the whole answer to a question that stands alone. */
    public suspend fun ask(question: String, timeout: Duration? = null, answerName: String = ""): Answer = newCall(timeout).await {
        nameAnswer(answerName)
        answerOf(ask(question.encodeToByteArray()))
    }

    /** Sends the JSON of an OpenAI chat completion request, as for tools or a schema. The answer's text is the response's JSON. */
    public suspend fun complete(request: String, timeout: Duration? = null, chatName: String = "", answerName: String = ""): Answer = newCall(timeout).await {
        nameChat(chatName)
        nameAnswer(answerName)
        answerOf(chat(request.encodeToByteArray(), null))
    }

    /** Fetches tokens unless the wallet holds a whole batch. Call it from a background job, off peak. */
    public suspend fun refill(): Unit = newCall(null).await { refill() }

    /** Call this when the network changes and when the app wakes. Answers that are under way go on. */
    public fun networkChanged(): Unit = client.networkChanged()

    /** Reads the device's state. */
    public suspend fun status(): Status = withContext(Dispatchers.IO) {
        val status = typed { client.status() }
        Status(
            status.tokens.toInt(),
            status.redraws.toInt(),
            status.steeringSuspected,
            status.evidence,
            status.dailyQuota.toInt().takeIf { it > 0 },
            status.questionsLeft.toInt().takeIf { it >= 0 },
        )
    }

    /** Completes any refill that is due, and closes connections. Later calls throw [IllegalStateException]. */
    public suspend fun close(): Unit = withContext(NonCancellable + Dispatchers.IO) {
        try {
            typed { client.close() }
        } finally {
            lifetime.cancel()
        }
    }

    /** Closes [resource] when this client has closed. */
    internal fun closeWith(resource: AutoCloseable) {
        lifetime.invokeOnCompletion { resource.close() }
    }

    // The binding takes 0 for no limit, so a timeout that has already run out becomes the shortest one.
    private fun newCall(timeout: Duration?): Call =
        client.newCall(if (timeout == null || timeout.isInfinite()) 0 else timeout.inWholeMilliseconds.coerceAtLeast(1))

    private fun textOf(
        timeout: Duration?,
        onVerified: suspend (Verification) -> Unit,
        onToolCalls: suspend (List<ToolCall>) -> Unit = {},
        open: Call.() -> Reply,
    ): Flow<String> = flow {
        val call = newCall(timeout)
        try {
            val reply = call.await(open)
            onVerified(call.verificationOf(reply.verified()))
            while (true) {
                val text = call.await { reply.next() }
                if (text.isEmpty()) break
                emit(text)
            }
            val calls = toolCallsOf(reply)
            if (calls.isNotEmpty()) onToolCalls(calls)
        } finally {
            call.cancel()
        }
    }
}

// A step must begin at once, since only the Go side keeps its timeout. Dispatchers.IO has 64 threads, which the app shares.
private val steps = Executors.newCachedThreadPool { step -> Thread(step, "blindlot").apply { isDaemon = true } }

/** Runs a blocking step of a call on another thread. Cancelling the coroutine cancels the call, which ends the step. */
private suspend fun <T> Call.await(step: Call.() -> T): T = suspendCancellableCoroutine { caller ->
    caller.invokeOnCancellation { cancel() }
    steps.execute { caller.resumeWith(runCatching { typed { step() } }.onFailure { (it as? BlindlotException)?.timing = timing() }) }
}

private fun bind(messages: List<Message>, options: ChatOptions = ChatOptions()): Conversation = Conversation().apply {
    for (message in messages) {
        if (message.role == Message.Role.TOOL) addToolResult(message.toolCallId, message.text) else add(message.role.name.lowercase(), message.text)
        message.photos.forEach(::attach)
        message.toolCalls.forEach { attachToolCall(it.id, it.name, it.arguments) }
    }
    options.model?.let(::chooseModel)
    options.maxTokens?.let { limitTokens(it.toLong()) }
    options.tools.forEach { offerTool(it.name, it.description, it.parameters) }
}

private fun toolCallsOf(reply: Reply): List<ToolCall> = buildList {
    while (true) {
        val call = reply.toolCall(size.toLong()) ?: break
        add(ToolCall(call.id, call.name, call.arguments))
    }
}

// The binding gives null for no bytes.
private fun Call.answerOf(answer: mobile.Answer) = Answer(answer.body?.decodeToString().orEmpty(), verificationOf(answer))

private fun Call.verificationOf(answer: mobile.Answer) = Verification(
    seat = answer.seat,
    liveSeats = answer.liveSeats.toInt(),
    pool = answer.pool,
    hardware = answer.hardware,
    lingerRefused = answer.lingerRefused,
    timing = timing(),
    measurement = answer.measurement,
    logSize = answer.logSize,
    logRoot = answer.logRoot,
    sealedAtMillis = answer.sealedAtMillis,
    receipt = answer.receipt.decodeToString(),
)
