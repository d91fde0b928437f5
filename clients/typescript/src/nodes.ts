/** Stays with one node until it fails or refuses, then tries the next. */
export class Nodes {
  current: string;
  readonly urls: string[];

  constructor(urls: string | readonly string[]) {
    this.urls = [...new Set([urls].flat().map((url) => url.replace(/\/$/, "")))];
    if (this.urls.length === 0 || !this.urls.every((url) => /^https?:\/\//.test(url))) {
      throw new TypeError(`give one or more URLs such as http://127.0.0.1:7400, not "${urls}"`);
    }
    this.current = `${this.urls[Math.floor(Math.random() * this.urls.length)]}`;
  }

  leave(url: string): void {
    if (url === this.current) {
      this.current = `${this.urls[(this.urls.indexOf(url) + 1) % this.urls.length]}`;
    }
  }
}
