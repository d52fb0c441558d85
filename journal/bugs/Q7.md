# Q7. Dead coordinators kept the living from agreeing on the time

Found by the tester of the operator's tools. It is [M2](M2.md).
