package example.larchmere.chat

import android.net.ConnectivityManager
import android.os.Bundle
import android.os.Looper
import android.widget.Button
import android.widget.EditText
import android.widget.TextView
import example.larchmere.blindlot.ErrorCode
import example.larchmere.blindlot.Surroundings
import example.larchmere.blindlot.advice
import kotlinx.coroutines.runBlocking
import org.junit.After
import org.junit.Assert.assertEquals
import org.junit.Assert.assertFalse
import org.junit.Assert.assertTrue
import org.junit.Test
import org.junit.runner.RunWith
import org.robolectric.Robolectric
import org.robolectric.RobolectricTestRunner
import org.robolectric.RuntimeEnvironment
import org.robolectric.Shadows.shadowOf
import org.robolectric.android.controller.ActivityController
import org.robolectric.shadows.ShadowNetwork
import java.io.File

private typealias Screen = ActivityController<ChatActivity>

/** The sample's fleet has one node, whose model repeats each question after "Echo:". */
@RunWith(RobolectricTestRunner::class)
class SampleTest {
    private val app = RuntimeEnvironment.getApplication() as ChatApp
    private val connectivity = app.getSystemService(ConnectivityManager::class.java)!!
    private val client = runBlocking { app.client.await() }

    private val Screen.transcript get() = get().requireViewById<TextView>(android.R.id.text1).text.toString()
    private val Screen.input get() = get().requireViewById<EditText>(android.R.id.input)
    private val Screen.chatName get() = (get().onRetainNonConfigurationInstance() as Chat).name

    private fun newScreen(): Screen = Robolectric.buildActivity(ChatActivity::class.java)

    private fun Screen.send(question: String) {
        input.setText(question)
        get().requireViewById<Button>(android.R.id.button1).performClick()
        shadowOf(Looper.getMainLooper()).idle()
    }

    private fun Screen.awaitEnd() = waitFor("the answer's end") { input.isEnabled }

    private fun waitFor(what: String, done: () -> Boolean) {
        val deadline = System.currentTimeMillis() + 120_000
        while (!done()) {
            assertTrue("gave up waiting for $what", System.currentTimeMillis() < deadline)
            Thread.sleep(10)
            shadowOf(Looper.getMainLooper()).idle()
        }
    }

    private fun awaitIdleNode() = waitFor("the node to stop writing") { runBlocking { client.ask("working").text } == "0 " }

    private fun joinNetwork(id: Int) = shadowOf(connectivity).networkCallbacks.forEach { it.onAvailable(ShadowNetwork.newInstance(id)) }

    @After
    fun closingLeavesNoCallback() {
        assertEquals(1, shadowOf(connectivity).networkCallbacks.size)
        runBlocking { client.close() }
        assertEquals(0, shadowOf(connectivity).networkCallbacks.size)
    }

    @Test
    fun chatsWithItsStateOutOfBackups() {
        val screen = newScreen().setup()
        for (question in listOf("größe 😷", "And now?")) {
            screen.send(question)
            screen.awaitEnd()
        }
        assertEquals("größe 😷\nEcho: größe 😷 \nAnd now?\nEcho: And now? ", screen.transcript)
        assertEquals("", screen.input.text.toString())
        assertTrue(File(app.noBackupFilesDir, "blindlot/state").exists())
    }

    @Test
    fun anAnswerGoesOnThroughRotationTheBackgroundAndOtherNetworks() {
        val screen = newScreen().setup()
        screen.send("endless talk")
        val events = listOf<() -> Unit>(
            { screen.recreate() },
            { joinNetwork(101) },
            { screen.pause().stop().restart().resume() },
            { joinNetwork(102) },
            { assertEquals("1 ", runBlocking { client.ask("working").text }) },
        )
        waitFor("the first text") { "Echo:" in screen.transcript }
        for (event in events) {
            val before = screen.transcript.length
            event()
            waitFor("more text") { screen.transcript.length > before + 500 }
        }
        val answer = screen.transcript.removePrefix("endless talk\n")
        assertEquals("Echo: endless talk ".repeat(answer.length).take(answer.length), answer)

        screen.pause().stop().destroy()
        awaitIdleNode()
    }

    @Test
    fun aCutAnswerLeavesItsQuestionAndAdvice() {
        val question = "cut" + " word".repeat(200)
        val screen = newScreen().setup()
        screen.send(question)
        screen.awaitEnd()
        assertEquals(listOf(ErrorCode.INTERRUPTED.advice, question), listOf(screen.transcript, screen.input.text.toString()))
        for (code in ErrorCode.entries) assertEquals(code.advice, code.advice(app))
    }

    @Test
    fun aRestoredScreenHasTheChatsNameAndItsOpenQuestion() {
        val (screen, saved) = newScreen().setup() to Bundle()
        screen.send("endless, then ended")
        screen.pause().stop().saveInstanceState(saved).destroy()
        val restored = newScreen().setup(saved)
        assertEquals(listOf(screen.chatName, "endless, then ended"), listOf(restored.chatName, restored.input.text.toString()))
        assertFalse(screen.chatName == newScreen().setup().chatName)
        awaitIdleNode()
    }

    @Test
    fun onlyAnotherNetworkOrWakingCountsAsAChange() {
        var changes = 0
        fun changesFrom(event: () -> Unit): Int {
            changes = 0
            event()
            return changes
        }
        val watcher = Surroundings(app) { changes++ }
        val (first, second) = newScreen() to newScreen()
        assertEquals(0, changesFrom { watcher.onAvailable(connectivity.activeNetwork!!) })
        assertEquals(1, changesFrom { joinNetwork(101) })
        assertEquals(0, changesFrom { joinNetwork(101) })
        watcher.onLost(ShadowNetwork.newInstance(101))
        assertEquals(1, changesFrom { joinNetwork(101) })

        assertEquals(0, changesFrom { first.setup().recreate() })
        second.setup()
        assertEquals(0, changesFrom { first.pause().stop().restart().resume() })
        second.pause().stop()
        assertEquals(1, changesFrom { first.pause().stop().restart().resume() })

        watcher.close()
        assertEquals(0, changesFrom { first.pause().stop().restart().resume().also { joinNetwork(102) } })
    }
}
