/** What an app supplies. */
export interface Options {
  /** The contents of a device.json: its text, its bytes, or the parsed object. */
  config: string | Uint8Array | ArrayBuffer | Record<string, unknown>;
  /** Where the device's state is kept: a private folder under Node.js, and a database's name in a browser. It is made if missing. */
  state: string;
  /**
   * Returns the user's JWT, which only issuers see. It is called for each batch of tokens, so it can return a fresh one.
   * Null says that the user is signed out, and throwing counts as an outage. The default is the config's account_token.
   */
  accountToken?: () => string | null | Promise<string | null>;
}

/** Where a question went, and what the client had verified when it sealed it. */
export interface Details {
  seat: number;
  /** How many seats it was drawn from. */
  liveSeats: number;
  /** The name of the seat's pool, which is empty if the fleet names none. */
  pool: string;
  /** The kind of chip whose report was checked, which is empty if the trust root demands none. */
  hardware: string;
  /** The digest of the seat's software, in hex. */
  measurement: string;
  /** One state of the public log. */
  checkpoint: { size: number; root: string };
  draws: number;
  attempts: number;
  /** Where the call spent its time until its answer began, in the form of the header Server-Timing. */
  timing: string;
  /** There was no room to wait for a sleeping app, or to keep a named answer. */
  lingerRefused: boolean;
  /** JSON, which `blindlot verify` checks offline. */
  receipt: string;
}

/** What an app may want to show or log about a device. */
export interface Status {
  /** Questions that can be asked without reaching an issuer. */
  tokens: number;
  /** The account's questions for a day, or 0 until an issuer has said. */
  dailyQuota: number;
  /** Today's, as of the last refill, or -1 until an issuer has said. */
  questionsLeft: number;
  /** Moves to another seat that the budget would pay for. */
  redraws: number;
  /** So many questions failed that new draws are being spaced. */
  steeringSuspected: boolean;
  /** Empty, unless the log has contradicted itself. `blindlot monitor` can check it. */
  evidence: Uint8Array;
}
