# Add this to Traefik's static settings, and run `tallyhall bill-log` on the file. It refunds each
# request that was charged and never reached the application. Further lines and fields do no harm,
# up to 16 KiB a line.
accessLog:
  filePath: /var/log/traefik/tallyhall.log
  format: json
  filters:
    statusCodes: ["429", "499-599"]
  fields:
    defaultMode: drop
    names:
      StartUTC: keep
      ServiceAddr: keep
      OriginStatus: keep
      DownstreamStatus: keep
    headers:
      defaultMode: drop
      names:
        Tallyhall-Workspace: keep
        Tallyhall-Subject: keep
        Tallyhall-Key: keep
        Gate-Attempt: keep
        Tallyhall-Asked: keep
        Tallyhall-Served: keep
        X-Retry-In: keep
