# Two IDs that were not UTF-8 counted as one

**Found by.** A tester, a model that had not written the code, on real processes.

**How it showed.** July's rent, named in Windows-1251, printed June's receipt and paid nothing.

**Cause.** The flag parser passes strings through JSON, so the client's own check never saw the bad bytes.

**Fix.** `cli.Main` refuses any argument that is not UTF-8, before parsing.

**Cost.** A path that is not UTF-8 is refused too. The parser had changed those as well.

**Test.** `TestAnArgumentThatIsNotUTF8IsRefused`.
