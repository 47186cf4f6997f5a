package example.larchmere.blindlot

/** One turn of a chat. Each photo is the bytes of its file, and loses its metadata before it leaves. */
public class Message(
    public val role: Role,
    public val text: String,
    public val photos: List<ByteArray> = emptyList(),
    /** The calls that the model made in an assistant's turn. */
    public val toolCalls: List<ToolCall> = emptyList(),
    /** The ID of the call that a tool's turn answers. */
    public val toolCallId: String = "",
) {
    public enum class Role { SYSTEM, USER, ASSISTANT, TOOL }

    public companion object {
        public fun system(text: String): Message = Message(Role.SYSTEM, text)

        public fun user(text: String, vararg photos: ByteArray): Message = Message(Role.USER, text, photos.toList())

        public fun assistant(text: String): Message = Message(Role.ASSISTANT, text)

        public fun assistant(text: String, toolCalls: List<ToolCall>): Message = Message(Role.ASSISTANT, text, toolCalls = toolCalls)

        public fun tool(call: ToolCall, result: String): Message = Message(Role.TOOL, result, toolCallId = call.id)
    }
}

/** A function that the model may ask the app to call. [parameters] is a JSON schema. */
public data class Tool(val name: String, val description: String, val parameters: String)

/** The model's request that the app call a [Tool]. [arguments] is JSON. */
public data class ToolCall(val id: String, val name: String, val arguments: String)

/** What shapes a chat's answer, besides its messages. */
public data class ChatOptions(
    /** The model to ask, or null for the fleet's default. */
    val model: String? = null,
    /** An answer that reaches this many tokens ends in [ErrorCode.TRUNCATED]. */
    val maxTokens: Int? = null,
    val tools: List<Tool> = emptyList(),
    /**
     * Lets the answer outlive the call and the app, so cancelling does not stop it. The same request under the same name reads
     * the same answer from its start, until ten minutes after its end, and is otherwise asked again. The name stays on the device.
     */
    val answerName: String = "",
)

/** What this device checked before it sealed a question: all that a "verified" badge may claim. */
public data class Verification(
    /** The machine that alone could open the question. */
    val seat: Long,
    /** How many machines this device drew it from. */
    val liveSeats: Int,
    /** The digest of that machine's software and configuration, in hex. */
    val measurement: String,
    /** The size of the witnessed checkpoint of the public log that lists the measurement. */
    val logSize: Long,
    /** That checkpoint's root hash. */
    val logRoot: String,
    /** When the question was sealed, in milliseconds since 1970. */
    val sealedAtMillis: Long,
    /** JSON with which `blindlot verify` repeats the checks. It holds nothing of the question or the answer. */
    val receipt: String,
    /** The name of the machine's pool, which is empty if the fleet names none. */
    val pool: String = "",
    /** "sev-snp" or "tdx" if this device verified the report of the machine's chip, and otherwise empty. */
    val hardware: String = "",
    /** There was no room to wait for a sleeping app or to keep a named answer, so the answer is lost after 8 s without a reader. */
    val lingerRefused: Boolean = false,
    /** Where the call spent its time until the answer began, and its node's release, in the form of the header Server-Timing. */
    val timing: String = "",
)

/** A whole answer. */
public class Answer(public val text: String, public val verification: Verification)

/** What an app may want to show or log about a device. */
public class Status(
    /** Questions that can be asked without reaching an issuer. */
    public val tokens: Int,
    /** Moves to another seat that the budget would pay for. */
    public val redraws: Int,
    /** So many questions failed that new ones are being spaced. */
    public val steeringSuspected: Boolean,
    /** Proof that the log contradicted itself, for `blindlot monitor`. It is null unless that has happened. */
    public val evidence: ByteArray?,
    /** The account's questions for a day. It is null until an issuer has said. */
    public val dailyQuota: Int? = null,
    /** Questions left today, as of this device's last refill. It is null until an issuer has said. */
    public val questionsLeft: Int? = null,
)
