# A sheet with two columns of addresses paid the first

**Found by** a tester, a model that had not written the code, on real processes.

**How it showed.** With the header `Address,Recipient,Amount`, where `Address` was the paying account, the wallet paid itself and exited 0.

**Cause.** A column goes by several names, and the reader took the first that the header had. Only two columns with the very same name were refused.

**Fix.** A row is refused if a column with another of those names holds a different address or number. That holds for references, and for the addresses and balances of a launch, too. It is an error and not a doubt, since a matching `Total` settles a launch's doubts and says nothing about addresses. `Address` does not say whose it is, so beside any other column of addresses, such as `Beneficiary`, it is a doubt.

**Cost.** Such a sheet needs one heading changed. A name under `Payee` beside an address under `To` reads as before.

**Test.** `TestTwoColumnsThatCouldBothBeTheOneAreRefused`, `TestASheetWithTwoColumnsOfAddressesMustSayWhichIsPaid`.
