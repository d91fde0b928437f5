# Closed files
