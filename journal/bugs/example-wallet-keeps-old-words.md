# The example wallet kept a refusal that had ended, and showed raw codes

**Found by.** A model that used the page in Chromium.

**How it showed.** "An equal order is still open" stayed after that order had paid. Errors began with codes such as `not_ready`.

**Cause.** Only the next submit cleared the form's problem, and messages were shown as the library gave them.

**Fix.** Each refresh reviews that refusal, and codes are left out.

**Cost.** None.

**Test.** `TestTheExample`, in Chromium.
