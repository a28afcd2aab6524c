# The final audit
