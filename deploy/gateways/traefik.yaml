# Traefik in front of your application, charging each request. Give it to the file provider, and edit
# the addresses, the token, the workspace and the way that users sign in. It needs traefik-log.yaml,
# and Traefik 3.6 or later.
http:
  routers:
    users:
      # Traefik would refuse a CONNECT itself, after the charge.
      rule: PathPrefix(`/`) && !Method(`CONNECT`)
      middlewares: [sign-in]

    application:
      parentRefs: [users]
      # HTTP drops a space at either end of a name, so such a user would be billed as another.
      rule: HeaderRegexp(`Tallyhall-Subject`, `^\S(.*\S)?$`)
      middlewares:
        - application-is-up
        - name-the-charge
        - name-the-attempt
        - charge
        - hide-the-token
        - try-again-if-unsent
        - refuse-a-second-try
        - mark-as-served
      service: application

  middlewares:
    sign-in:
      basicAuth:
        usersFile: /etc/tallyhall/users
        headerField: Tallyhall-Subject

    # A refund comes only later, from the log, so it charges nothing while the application is down.
    # Give any path that your application answers with 200.
    application-is-up:
      forwardAuth:
        address: http://10.0.1.1:8000/health
        authRequestHeaders: [Tallyhall-Subject]

    # It overwrites each other header that the gate is sent. An empty value removes one.
    name-the-charge:
      headers:
        customRequestHeaders:
          Authorization: Bearer YOUR_DECIDE_TOKEN
          Gate-Attempt: ""
          Tallyhall-Workspace: acme
          Tallyhall-Key: ""
          Tallyhall-Member: ""
          Tallyhall-Meter: requests
          Tallyhall-Amount: "1"
        # It shows in the log that those headers are not a user's.
        customResponseHeaders:
          Tallyhall-Asked: "true"

    # Traefik makes no id of its own. If the charge's answer is lost, the log has this one, and
    # `tallyhall bill-log` withdraws the charge.
    name-the-attempt:
      forwardAuth:
        # A name for all ready nodes, such as the chart's service. It must be in their certificate.
        address: https://tallyhall.internal:7400/v1/gate/attempt
        tls:
          ca: /etc/tallyhall/ca.pem
        authRequestHeaders: [Authorization]
        authResponseHeaders: [Gate-Attempt]

    charge:
      forwardAuth:
        address: https://tallyhall.internal:7400/v1/gate?attempt_header=Gate-Attempt
        tls:
          ca: /etc/tallyhall/ca.pem
        authRequestHeaders:
          - Authorization
          - Gate-Attempt
          - Tallyhall-Workspace
          - Tallyhall-Subject
          - Tallyhall-Member
          - Tallyhall-Meter
          - Tallyhall-Amount
        authResponseHeaders: [Tallyhall-Key]

    hide-the-token:
      headers:
        customRequestHeaders:
          Authorization: ""
          Gate-Attempt: ""
          # Some servers would read a user's header of this name as Tallyhall-Key.
          Tallyhall_Key: ""

    # Traefik logs the same 502 whether or not the application got the request. These two turn it
    # into a 429 if nothing was sent, and `tallyhall bill-log` then refunds the charge.
    # Never have it retry on a status, since a request that was served would then be refunded.
    try-again-if-unsent:
      retry:
        attempts: 2

    refuse-a-second-try:
      rateLimit:
        average: 1
        burst: 1
        # Keep it longer than the 30 s for which Traefik tries to connect.
        period: 1m
        sourceCriterion:
          requestHeaderName: Tallyhall-Key

    # Nothing else in the log tells that 429 from one of the application's that is cut short.
    mark-as-served:
      headers:
        customResponseHeaders:
          Tallyhall-Served: "true"

  services:
    application:
      loadBalancer:
        servers:
          - url: http://10.0.1.1:8000
