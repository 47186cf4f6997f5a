# A photo erased the words of a tool's result

**Found by** an independent test of the clients, by a model. Script: `photo-erases-tools-result`.

**How it showed.** In C, Swift and Kotlin, a result with words and a photo reached the model as the photo alone. "This box was RECALLED. Do not take it." never left the phone.

**Cause.** `AddToolResult` built its turn by itself, without the list of parts that `Attach` extends.

**Fix.** It calls `Add`.

**Test.** `mobile.TestAPhotoJoinsAToolsResult`.
