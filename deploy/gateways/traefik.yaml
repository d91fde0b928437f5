# Traefik in front of your application, charging each request. Give it to the file provider, and edit
# the addresses, the token, the workspace and the way that users sign in.
http:
  routers:
    application:
      rule: PathPrefix(`/`)
      middlewares: [sign-in, application-is-up, name-the-charge, charge, hide-the-token]
      service: application

  middlewares:
    sign-in:
      basicAuth:
        usersFile: /etc/tallyhall/users
        headerField: Tallyhall-Subject

    # Traefik cannot take a charge back, so it charges nothing while the application is down.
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
          Tallyhall-Workspace: acme
          Tallyhall-Member: ""
          Tallyhall-Meter: requests
          Tallyhall-Amount: "1"

    charge:
      forwardAuth:
        # A name for all ready nodes, such as the chart's service. It must be in their certificate.
        address: https://tallyhall.internal:7400/v1/gate
        tls:
          ca: /etc/tallyhall/ca.pem
        authRequestHeaders:
          - Authorization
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
          # Some servers would read a user's header of this name as Tallyhall-Key.
          Tallyhall_Key: ""

  services:
    application:
      loadBalancer:
        servers:
          - url: http://10.0.1.1:8000
