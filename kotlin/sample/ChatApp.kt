package example.larchmere.chat

import android.app.Application
import example.larchmere.blindlot.Blindlot
import example.larchmere.blindlot.BlindlotException
import example.larchmere.blindlot.ErrorCode
import example.larchmere.blindlot.Message
import example.larchmere.blindlot.open
import kotlinx.coroutines.CoroutineScope
import kotlinx.coroutines.Dispatchers
import kotlinx.coroutines.MainScope
import kotlinx.coroutines.async
import kotlinx.coroutines.cancel
import kotlinx.coroutines.flow.MutableStateFlow
import kotlinx.coroutines.flow.update
import kotlinx.coroutines.launch

/** Holds the process's one client. A real app also passes its account to `open`. */
class ChatApp : Application() {
    val client by lazy {
        CoroutineScope(Dispatchers.IO).async { Blindlot.open(this@ChatApp, assets.open("device.json").use { it.readBytes() }) }
    }
}

/** [answer] is the text so far of the answer to [question], which is null while none is being asked. */
data class ChatState(val history: List<Message> = emptyList(), val question: String? = null, val answer: String = "", val failure: ErrorCode? = null)

/** A chat, which goes on while its screen is hidden or rotated. With AndroidX, make this a ViewModel and use its scope. */
class Chat(private val app: ChatApp, val name: String) {
    private val scope = MainScope()
    val state = MutableStateFlow(ChatState())

    fun prepare() = launch { app.client.await().prepare() }

    fun send(question: String) {
        if (state.value.question != null) return
        val turns = state.value.history + Message.user(question)
        state.update { ChatState(it.history, question) }
        launch {
            app.client.await().chat(name, turns).collect { text -> state.update { it.copy(answer = it.answer + text) } }
            state.update { ChatState(turns + Message.assistant(it.answer)) }
        }
    }

    /** Ends any answer, which frees its node. */
    fun close() = scope.cancel()

    private fun launch(work: suspend () -> Unit) = scope.launch {
        try {
            work()
        } catch (e: BlindlotException) {
            // Part of an answer may mislead, so none of it stays.
            state.update { ChatState(it.history, failure = e.code) }
        }
    }
}
