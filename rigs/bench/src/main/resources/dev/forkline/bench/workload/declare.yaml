# As declare-advised, with one write at a time.
extends: declare-advised
without: [together]
