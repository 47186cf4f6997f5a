package example.larchmere.chat

import android.app.Activity
import android.os.Bundle
import android.widget.Button
import android.widget.EditText
import android.widget.LinearLayout
import android.widget.ScrollView
import android.widget.TextView
import example.larchmere.blindlot.advice
import kotlinx.coroutines.Job
import kotlinx.coroutines.MainScope
import kotlinx.coroutines.launch
import java.util.UUID

class ChatActivity : Activity() {
    private lateinit var chat: Chat
    private lateinit var transcript: TextView
    private lateinit var input: EditText
    private lateinit var send: Button
    private var showing: Job? = null

    override fun onCreate(saved: Bundle?) {
        super.onCreate(saved)
        // Android keeps the name and the box's text if it ends the process, so asking again goes to the same node.
        chat = lastNonConfigurationInstance as Chat? ?: Chat(application as ChatApp, saved?.getString("chat") ?: "${UUID.randomUUID()}")
        transcript = TextView(this).apply { id = android.R.id.text1 }
        input = EditText(this).apply { id = android.R.id.input }
        send = Button(this).apply { id = android.R.id.button1 }
        input.hint = "Ask a question"
        send.text = "Send"
        send.setOnClickListener { chat.send(input.text.toString()) }

        val column = LinearLayout(this).apply { orientation = LinearLayout.VERTICAL }
        column.fitsSystemWindows = true
        column.addView(ScrollView(this).apply { addView(transcript) }, LinearLayout.LayoutParams(LinearLayout.LayoutParams.MATCH_PARENT, 0, 1f))
        column.addView(input)
        column.addView(send)
        setContentView(column)
    }

    override fun onStart() {
        super.onStart()
        chat.prepare()
        showing = MainScope().launch { chat.state.collect(::show) }
    }

    private fun show(state: ChatState) {
        val lines = state.history.map { it.text } + listOfNotNull(state.question?.let { "$it\n${state.answer}" }, state.failure?.advice(this))
        transcript.text = lines.joinToString("\n")
        input.isEnabled = state.question == null
        send.isEnabled = state.question == null
        // A question leaves the box only once it has its whole answer.
        val answered = state.history.getOrNull(state.history.size - 2)?.text
        if (state.question == null && state.failure == null && input.text.toString() == answered) input.text.clear()
    }

    override fun onStop() {
        showing?.cancel()
        super.onStop()
    }

    override fun onSaveInstanceState(state: Bundle) {
        super.onSaveInstanceState(state)
        state.putString("chat", chat.name)
    }

    override fun onRetainNonConfigurationInstance(): Any = chat

    override fun onDestroy() {
        if (!isChangingConfigurations) chat.close()
        super.onDestroy()
    }
}
