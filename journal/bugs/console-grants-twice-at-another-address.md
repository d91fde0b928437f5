# The console made a top-up twice at another address

**Found by** the model that made [an earlier fix](console-grants-twice.md).

**How it showed.** A grant got no answer, and was entered again at another node. Both were made.

**Cause.** A browser keeps each address's storage apart.

**Fix.** Before it sends a grant, the console reads the limit's grants. If a console made one of the same amount, and this browser has not seen it, the worker must choose to grant again.

**Not chosen.** Resending the earlier key could grant anew, since the list does not say how old a key is.

**Cost.** Each grant takes one more read, and a colleague's equal grant brings the question once. The list cannot show a grant that is still undecided, and a key that the worker typed is not looked for.

**Since 0.8.0** [the worker types the key](../console.md#a-grants-key-is-typed), and this search is gone. The "grants once" tests of `testing/console/support.test.js` use a second browser.
